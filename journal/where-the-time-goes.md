# Where the time goes

## The question for many machines

On one machine, 200 daemons have a fiftieth of a core each, so nothing there says what limits the target's tier:
4,000 senders, 200 receivers and 400,000 stages an hour. Where does a stage's time go at that size, when each receiver
has its own cores, link and disk? And does a stage of 4,000 senders with no sessions end, or collapse?
