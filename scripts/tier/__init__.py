"""Runs transient senders and a tier of stable receivers on many machines, and shows where the time goes."""
