# A proof by siblings took each flow's first answer

**Found by** reading, and then shown on the real control plane.

**How it showed.** A read gave `data_lost` for a flow whose copy or source had the right bytes. Its receiver's own sum was of no use, and some holder had another version of the flow or of a sibling.

**Cause.** Three steps each kept one term where there were several:

- The steward kept the first holder's term for each sibling.
- A holder gave only the term of the copy that counted, and not those of its other copies or of the source.
- Any answer for a sibling ended the wait for its silent holders.

**Fix.** Holders give every term that a flow may have, and say which they know. The steward looks for a choice that makes the source's sum, with the search that receivers use for their own sums. Only a known term makes up for a silent holder.

**Cost.** Beside a silent holder, such a read gives `host_lost` until that host is back or removed.

**What it misses.** The search tries 1,024 combinations. Beyond ten flows in doubt, the others must all have their first terms right, or all their second.

**Tests.** `control/siblings.rs`. All three gave `data_lost` before.
