# A wide draft that its own members ended

**Kept: a member that finds its steward silent does not have a keeper end a draft, until a call's timeout has passed. At full size a first wide stage was then admitted once, and took 11.7 s where it had taken 105.**

That run had other changes too.

## The problem

[On 4,250 hosts](where-the-time-goes.md), a first stage of 4,050 senders was admitted eight times, and its receivers saved 37.6 GB for 8.1. Its steward took 5.8 s to make its sessions.
After 4.6 s the keepers were asked to take over, which is when a member gives up on a silent steward.

We traced the rest in the code, and not in that run. A keeper that takes over finds no record, and writes "not admitted" so that the member may give up its share. That deposes the draft, whose call goes to the keeper,
which is just as busy. A takeover of a record keeps its ticket and its bytes. One of a draft can only destroy it.

## Options

| Option | Outcome |
|---|---|
| The next steward keeps the draft's ticket | Not built. Two stewards could then have one ticket, and one's refusal would delete the other's bytes. It needs the walk first |
| A member that has heard of no admission waits longer | Most members of a healthy coflow have heard of none, so one that is cut off would be blamed |
| The keeper probes the steward itself | It is as likely to find a busy steward silent |
| **A keeper that has accepted nothing sends the member back, while the silence is shorter than a call's timeout** | Chosen. A steward gives a draft up by then anyway |

A dead steward's draft now holds its members' room for up to 24 s, where it was 4. A repeat of its submission still ends it at once.
160 daemons on four cores did not show the duel before the change, so the evidence is `a_draft_outlasts_seconds_of_its_stewards_silence_and_no_flow_moves_twice`.

## What is left

Once the record is written, a member can still have a busy steward replaced. That sends every share again and no byte. At full size members asked for that after 4.1 s, and all 200 receivers then idled for about 1.5 s.
A keeper that hears the steward itself could send such a member back too. It must still give way for one that is really cut off, before the steward blames it.
