//! A value that takes one word until it is first changed.

use std::ops::{Deref, DerefMut};

pub trait Blank: Default + 'static {
    /// The default, shared by all that have not been changed.
    fn blank() -> &'static Self;
}

#[derive(Default)]
pub struct OnDemand<T>(Option<Box<T>>);

impl<T> OnDemand<T> {
    /// For a change that would do nothing to the default.
    pub fn made(&mut self) -> Option<&mut T> {
        self.0.as_deref_mut()
    }
}

impl<T: Blank> Deref for OnDemand<T> {
    type Target = T;

    fn deref(&self) -> &T {
        self.0.as_deref().unwrap_or_else(|| T::blank())
    }
}

impl<T: Blank> DerefMut for OnDemand<T> {
    fn deref_mut(&mut self) -> &mut T {
        self.0.get_or_insert_default()
    }
}
