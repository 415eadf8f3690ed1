//! Carries an operator's question to another host's daemon, and its answer back. The text is the
//! daemons' own, and no quorum has a part in it, so it works in any outage.
//! See `journal/operator-tools.md`.

use std::collections::VecDeque;

use crate::HostId;
use crate::control::context::{Clients, Context};
use crate::control::message::Message;
use crate::request::{Code, Error, Interview, Note, RequestId, Response};

/// Past this, the oldest question goes unanswered.
const MOST_WAITING: usize = 64;

pub struct Interviews {
    /// Tells this boot's requests from those of earlier ones.
    salt: u64,
    waiting: VecDeque<Note>,
    listener: Option<RequestId>,
}

impl Interviews {
    pub fn new(salt: u64) -> Self {
        Self {
            salt,
            waiting: VecDeque::new(),
            listener: None,
        }
    }

    /// Whether one of the open requests is the daemon's own wait for a question.
    pub fn is_listening(&self, cx: &Context) -> bool {
        self.listener.is_some_and(|request| cx.is_waiting(request))
    }

    pub fn take(&mut self, cx: &mut Context, request: RequestId, step: Interview) {
        match step {
            Interview::Ask(host, _) if !cx.chain().is_peer(host) => {
                let error = Error::new(Code::NotFound, format!("the cluster has no host {host}"));
                cx.reply(request, Response::Error(error));
            }
            Interview::Ask(host, text) => {
                cx.send(host, Message::Question(request ^ self.salt, text))
            }
            Interview::Listen => {
                self.listener = Some(request);
                self.hand_on(cx);
            }
            Interview::Answer(Note { host, number, text }) => {
                cx.send(host, Message::Reply(number, text));
                cx.reply(request, Response::Note(Note::default()));
            }
        }
    }

    pub fn on_question(&mut self, cx: &mut Context, host: HostId, number: u64, text: String) {
        if self.waiting.len() == MOST_WAITING {
            self.waiting.pop_front();
        }
        self.waiting.push_back(Note { host, number, text });
        self.hand_on(cx);
    }

    pub fn on_reply(&self, cx: &mut Context, host: HostId, number: u64, text: String) {
        let note = Note { host, number, text };
        cx.reply(number ^ self.salt, Response::Note(note));
    }

    fn hand_on(&mut self, cx: &mut Context) {
        if let Some(request) = self.listener.filter(|&request| cx.is_waiting(request))
            && let Some(note) = self.waiting.pop_front()
        {
            cx.reply(request, Response::Note(note));
        }
    }
}
