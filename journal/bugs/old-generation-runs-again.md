# A founder that went back ran a generation that had ended

**Found by** the testers of membership and of known bugs.

**How it showed.** One host founded a cluster, which grew to six. After one flipped bit in its journal, it called a complete coflow `not_found` and cancelled another. So it did after a block snapshot, a restore on a file system with no times of creation, a start on a disk that had missed the growth, or a reinstallation with its `founder` file. Restored from files, it completed coflows that its cluster denied. Clones of two volumes outvoted their paused originals.

**Cause.** Only copied files made a host doubt its chain, and that doubt spared issued IDs. The host logged the damage, and even warned that its cluster was calling, and voted all the same.

**Fix.** [Any sign of a later move stops its votes](../going-back.md). A lone host that lacks a disk no longer changes the chain either. The costs: a lone host with a damaged journal, and a cluster that is restored whole, take no coflow until `restore accept`. So does a quorum of volumes that move to new machines and addresses at once. A voter of a small cluster starts 1.2 s later after a boot.

**Tests.** `behind::one_sign_at_one_voter_keeps_an_old_generation_from_running`, and in `tests/faults/verdicts`: `damaged_founder_runs_old_generation`, `restored_founder_runs_old_generation`, `disk_that_missed_growth_votes_alone`, `block_snapshots_deny_complete_coflows`, `block_clones_outvote_paused_originals`, `restore_without_creation_times_denies_coflow`, `reinstalled_founders_found_again_behind_cut`, `image_of_init_founds_again_with_no_cut` and `restored_machines_heed_calls`.
