from ed import *
import subprocess
add('crates/protocol/src/lib.rs','''
#[macro_export]
macro_rules! knob { ($name:literal, $default:expr) => {{ static VALUE: std::sync::OnceLock<Option<u64>> = std::sync::OnceLock::new(); VALUE.get_or_init(|| std::env::var($name).ok()?.parse().ok()).unwrap_or($default as u64) }}; }
''')
def k(f,ctx,expr,name,cast=''):
    c='crate' if f.startswith(T) else 'tagflow_protocol'
    try: sub(f,ctx.replace('@',expr),ctx.replace('@',f'({c}::knob!("P_{name}", {expr}){cast})'))
    except AssertionError: print('no knob',name)
U=' as usize'
k(E+'sizing.rs','{ @ }','lanes + 2','SENDERS',U); k(E+'sizing.rs','{ @ }','lanes + 1','RECEIVERS',U); k(E+'sizing.rs','{ @ }','receivers','SOCKETS',U)
k(E+'sizing.rs','@','time_of(INFLOW)','INFLOW'); k(E+'sizing.rs','@','time_of(BACKLOG)','BACKLOG')
k(E+'errands.rs','load * @','LOADS_PER_SENDER','PER'); k(E+'worker.rs','<= @','OWN_BYTES','OWN')
k(E+'sender.rs','if @','self.realtime','YIELD',' > 0'); k(E+'receiver.rs','if @','self.realtime','YIELD',' > 0')
k(E+'rota.rs','&& @','self.outlook.sends_much','HANDOFF',' > 0')
k(E+'receiver.rs','+ @','TURN_INTERVAL','TURN'); k(E+'shifts.rs','changed_at + @;','self.step','LEAVE'); k(E+'hub.rs','take(@)','DISK_NEWS_PER_HOLD','NEWS',U); 
R='crates/daemon/src/net/reader.rs'; k(R,'>= @','BATCH_BYTES','BATCH',U); k(R,'new(@','BATCH_BYTES','BATCH',U)
k(T+'config.rs','min(@','BURST_OFFLOADS','BURST',' as u32'); k(T+'unsynced.rs','min(@)','MOST_BUFFER_BYTES','UNSYNCED'); k(T+'margins.rs','(@ *','WINDOW','WINDOW',' as f64')
S='crates/store/src/'; k(S+'pace.rs','=> @,','DEVICE_WRITERS','WRITERS',U)
f=S+'directory.rs'
sub(f,'in_memory: kind == Ok(TMPFS)','in_memory: kind == Ok(TMPFS) && tagflow_protocol::knob!("P_NULL", 0) == 0')
sub(f,'Ok(RealFile {','Ok(RealFile { null: tagflow_protocol::knob!("P_NULL", 0) * u64::from(name.starts_with("segment-") || name.starts_with("blank")),')
sub(f,'struct RealFile {','struct RealFile { null: u64,')
sub(f,'        self.file.write_all_at(bytes, offset)','if self.null > 0 { std::thread::sleep(std::time::Duration::from_nanos(bytes.len() as u64 * 1_000 / self.null)); return self.file.set_len(self.size()?.max(offset + bytes.len() as u64)); }\n        self.file.write_all_at(bytes, offset)')
import trace_patch

def t(*a):
    try: sub(*a)
    except AssertionError: print('no probe',a[1])
t(S+'latch.rs','waited < SPIN','waited < Duration::from_micros(tagflow_protocol::knob!("P_SPIN", 50))')
add('crates/protocol/src/lib.rs',"""
pub struct Timed(pub u8, pub std::time::Instant);
pub fn timed(n: u8) -> Option<Timed> { (knob!("P_TRACE", 0) > 0).then(|| Timed(n, std::time::Instant::now())) }
impl Drop for Timed { fn drop(&mut self) { let us = self.1.elapsed().as_micros() as u64; if us > if self.0 >= 14 { 1000 } else { 30 } { TRACE.lock().unwrap().push((self.0, 0, 0, us)); } } }
""")
t(E+'hub.rs','        self.state.lock()\n','if let Some(it) = self.state.try_lock() { return it; } let _t = tagflow_protocol::timed(10 + u8::from(std::thread::current().name() != Some("worker"))); self.state.lock()\n')
t(E+'node.rs','berth: &Berth) {','berth: &Berth) { let _t = tagflow_protocol::timed(12);')
t('crates/daemon/src/net/socket.rs','datagram: &[u8]) {\n        let unlisted','datagram: &[u8]) { let _t = tagflow_protocol::timed(13); let unlisted')
t(E+'sender.rs','for errand in load','let _t = tagflow_protocol::timed(14); for errand in load')
t(E+'receiver.rs','let is_behind = self','let _t = tagflow_protocol::timed(15); let is_behind = self'); t(E+'receiver.rs','if !is_behind {','drop(_t); if !is_behind {')
add('crates/daemon/src/tuning.rs','''
pub fn probe_role(bit: u64) { if tagflow_protocol::knob!("P_BAT", 0) & bit > 0 { let mut a: libc::sched_attr = unsafe { std::mem::zeroed() }; a.size = 48; a.sched_policy = tagflow_protocol::knob!("P_POL", 3) as u32; a.sched_runtime = 1000 * tagflow_protocol::knob!("P_SLICE", 3000); assert_eq!(0, unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &a, 0) }); } }
''')
t(E+'sender.rs','run(mut self) {','run(mut self) { crate::tuning::probe_role(1);'); t(E+'receiver.rs','run(mut self) {','run(mut self) { crate::tuning::probe_role(2);')
t(E+'driver.rs','_ = tuning::be_prompt(false)','{ tuning::be_prompt(false); tuning::probe_role(4) }')
t(T+'receiver/granting.rs','        while self.window.has_room_for_turn','''if crate::knob!("P_TRACE", 0) > 0 && common.coflows.downlink.all_bytes_left() > 40_000_000 {
 static LAST: std::sync::atomic::AtomicU64 = std::sync::atomic::AtomicU64::new(0);
 let o = std::sync::atomic::Ordering::Relaxed;
 if now > LAST.load(o) + 1_000_000 { LAST.store(now, o);
 let why = if self.next_grant.is_some() { 0 } else if !self.window.has_disk_room(&common.paths, 0) { 1 } else if common.paths.opens_at(self.window.granted, u64::MAX / 2).is_none() { 2 }
   else if common.next_flow(now, Side::Receives, |_, _| true).0.is_some() { 3 } else { 4 };
 crate::TRACE.lock().unwrap().extend([(20, 0, 0, why), (21, 0, 0, self.window.granted + self.window.apart), (22, 0, 0, common.paths.window()), (23, 0, 0, self.window.unsynced.bytes), (24, 0, 0, self.window.unsynced.limit(common.paths.window())), (25, 0, 0, 1_000_000 * u64::from(common.paths.is_loss_bound()))]); } }
        while self.window.has_room_for_turn''')
k(T+'outstanding/mod.rs','@ + self.extra','LEAST_REORDERING','REORDER')
k(T+'timing.rs','sub(@)','LATE','LATE'); k(T+'sender/spending.rs','< @','GROW_BELOW','GROW'); k(T+'sender/spending.rs','>= @','SHRINK_FROM','SHRINK')
k(T+'paths/sizes.rs','min(@)','GROWTH_BYTES','GROWTH')
k(E+'receiver.rs','set_backlog(@)','is_behind','UNREAD',' > 0')
k(S+'pace.rs',', @)','*COPIERS','COPIERS',U)
k(E+'rota.rs','max(@)','TRICKLE_PATIENCE','TRICKLE')
