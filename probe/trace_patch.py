from ed import *
add('crates/protocol/src/lib.rs','''
pub static TRACE: std::sync::Mutex<Vec<(u8, u64, u64, u64)>> = std::sync::Mutex::new(Vec::new()); // PROBE
#[rustfmt::skip] pub fn trace(tag: u8, ticket: Ticket, n: u64) { if knob!("P_TRACE", 0) > 0 { let t = std::time::UNIX_EPOCH.elapsed().unwrap().as_micros() as u64; let mut v = TRACE.lock().unwrap(); if v.capacity() == 0 { v.reserve(1 << 20); } v.push((tag, ticket.micros, t, n)); } } // PROBE
''')
def after(f,a,b): sub(f,a,a+'\n'+b+' // PROBE')
after(T+'mod.rs','self.early.admit(profile.ticket);','crate::trace(0, profile.ticket, 0);')
after(T+'mod.rs','self.touched.insert(offer.key.ticket);','crate::trace(2, offer.key.ticket, 0);')
after(T+'receiver/granting.rs','flow.owes_answer = false;','crate::trace(3, flow.key.ticket, 0);')
after(T+'sender/spending.rs','flow.sent += new_bytes;','crate::trace(4, flow.spec.key.ticket, new_bytes);')
after(T+'receiver/arrivals.rs','flow.named = true;','crate::trace(5, flow.key.ticket, 0);')
after(T+'mod.rs','self.touched.insert(piece.key.ticket);','crate::trace(6, piece.key.ticket, 0);')
after(E+'letters.rs','let mut stalls = state.stalls;','#[rustfmt::skip] eprint!("{}", std::mem::take(&mut *tagflow_protocol::TRACE.lock().unwrap()).iter().map(|t| format!("TR {} {} {} {}\\n", t.0, t.1, t.2, t.3)).collect::<String>());')
