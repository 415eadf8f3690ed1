//! Decides from the [surveys](crate::recovery::survey) which journals a store is made of. It touches no disk.
//!
//! [`crate::recover`] lists the invariants that it keeps.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::path::Path;

use crate::catalog::history::{DiskId, Header, Name, StartId, State};
use crate::catalog::owner;
use crate::catalog::roster::Claim;
use crate::error::Error;
use crate::journal::reached::{self, Mark};
use crate::journal::replay::Found;
use crate::journal::restore::{self, Restore};
use crate::journal::{self, Home, format_3};
use crate::options::Options;
use crate::recovery::survey::Survey;
use crate::segment::{self, blank};

/// Whom a plan is for.
#[derive(Clone, Copy)]
pub enum Purpose<'a> {
    /// A start with this new name, and all of the store's directories.
    Start(StartId),
    /// A running store, and one directory that it takes into use again.
    Mend(&'a State),
}

/// A journal, and its directory's place among the surveys.
#[derive(Clone, Copy)]
pub struct Tip<'a> {
    pub at: usize,
    pub found: &'a Found,
    pub state: &'a State,
}

pub struct Plan<'a> {
    /// The journals that no other covers, the deepest first. All are merged.
    pub tips: Vec<Tip<'a>>,
    /// Of the merged journal.
    pub header: Header,
    /// Where each directory that can be read gets its copy of that.
    pub homes: Vec<Option<Home>>,
    /// A directory that a tip has used is not at hand, and may have bytes that no journal here knows.
    pub lacks_disk: bool,
    /// More may have happened than the first tip knows, besides the last moments before a crash.
    pub is_doubted: bool,
    /// For the log.
    pub damage: Vec<String>,
}

/// `unused` has a random ID for each directory, in case it needs a new one.
pub fn plan<'a>(
    surveys: &'a [Survey],
    unused: &[DiskId],
    purpose: Purpose,
    options: &Options,
) -> Result<Plan<'a>, Error> {
    let (start, running) = match purpose {
        Purpose::Start(start) => (start, None),
        Purpose::Mend(running) => (running.version.start, Some(running)),
    };
    let all = all_journals(surveys);
    let tips = tips(&all, running);
    let mut header = running.map(|it| it.header.clone()).unwrap_or_default();
    let owners = (all.iter()).map(|it| (&*surveys[it.at].directory, &it.state.header.owner));
    let is_complete = surveys.iter().all(|survey| survey.latest().is_some());
    let running_owner = running.map(|it| &it.header.owner);
    header.owner = owner::admit(owners.collect(), running_owner, options, is_complete)?;
    // The deepest comes last, and so is the last to be forgotten.
    for tip in tips.iter().rev() {
        header.absorb(tip.state);
    }

    if !tips.is_empty() && !options.last_starts.iter().all(|&it| header.knows(it)) {
        // A start that no journal here knows may have had an excused disk, and none of the others.
        (header.roster).change(&[Claim::Excused], Claim::Due, |_| true);
        header.roster.excused_paths.clear();
    }

    let (mut homes, mut ids) = (Vec::new(), BTreeSet::new());
    for (survey, &unused) in surveys.iter().zip(unused) {
        let kept = own_id(survey).filter(|id| !ids.contains(id));
        let disk = kept.unwrap_or(unused);
        ids.extend(survey.is_readable.then_some(disk));
        homes.push((survey.is_readable).then(|| home(survey, Name { disk, start })));
    }
    let is_bereft = note_absent_journals(&mut header, surveys, &homes, start);
    call_roll(&mut header, surveys, &ids, running);

    let used = || tips.iter().flat_map(|tip| &tip.state.header.disks);
    // Format 3 counted its disks and did not name them.
    let had_several = |tip: &Tip| tip.found.format_3.is_some_and(|old| old.disks > 1);
    let lacks_disk = surveys.iter().any(|survey| !survey.is_readable)
        || used().any(|id| !ids.contains(id))
        || tips.iter().any(had_several);
    let has_returned =
        |survey: &Survey| own_id(survey).is_some_and(|id| !used().any(|&it| it == id));
    let damage = Vec::from_iter(surveys.iter().filter_map(damage));
    let is_doubted = lacks_disk
        || is_bereft
        || tips.len() > 1
        || !damage.is_empty()
        || surveys.iter().any(has_returned);
    header.disks.extend(ids);

    if let Some(running) = running {
        let is_marked = |it: &Tip| surveys[it.at].words.contains(&Restore::Marked);
        let is_restored = |it: &&Tip| is_copy(&surveys[it.at], it.found, it.state) || is_marked(it);
        header.is_copy |= (tips.iter().filter(is_restored)).any(|it| !has_met(running, it.state));
    } else {
        // A removal takes a directory's marks away and leaves its journal, which is no witness of what came later.
        let is_kept_up = |it: &Tip| {
            let mut marks = surveys.iter().flat_map(|survey| &survey.marks);
            let disk = it.found.name().map(|name| name.disk);
            it.found.format_3.is_some() || marks.any(|mark| Some(mark.journal.disk) == disk)
        };
        let kept_up = Vec::from_iter(all.iter().copied().filter(is_kept_up));
        // A copy may stand in for any disk that is not here, which may have taken records while the others were out of use.
        header.is_copy = lacks_original(surveys, &all)
            || lacks_original(surveys, &kept_up)
            || (!header.is_whole() && surveys.iter().any(is_restored));
        for word in surveys.iter().flat_map(|survey| &survey.words) {
            match word {
                Restore::Marked => header.is_copy = true,
                Restore::Accepted => header.accept(),
            }
        }
        tidy_roster(&mut header, surveys);
    }
    Ok(Plan {
        tips,
        header,
        homes,
        lacks_disk,
        is_doubted,
        damage,
    })
}

/// Strikes off the disks whose own journals are here under other IDs than these `kept` ones. Notes a loss if a disk
/// is here and its journal has gone back.
fn call_roll(
    header: &mut Header,
    surveys: &[Survey],
    kept: &BTreeSet<DiskId>,
    running: Option<&State>,
) {
    let merged = State {
        version: running.map(|it| it.version).unwrap_or_default(),
        header: header.clone(),
    };
    // A running store has all that any disk which it has read can have.
    let mut met = header.disks.clone();
    for survey in surveys {
        let own = (survey.journals.iter()).filter(|it| is_all_there(survey, it, &merged));
        met.extend(own.filter_map(Found::name).map(|it| it.disk));
    }
    let roster = &mut header.roster;
    roster.has_unnamed_loss |= kept.difference(&met).any(|&disk| roster.awaits(disk));
    roster.strike_off(|it| met.contains(&it) && !kept.contains(&it) && !header.disks.contains(&it));
}

/// Whether a journal is no copy, and the `merged` one has all that it is known to have had.
fn is_all_there(survey: &Survey, found: &Found, merged: &State) -> bool {
    let disk = found.name().map(|name| name.disk);
    let mut marks = (survey.marks.iter()).filter(|it| Some(it.journal.disk) == disk);
    match &found.state {
        Some(state) if shows_copy(survey, found, state) => false,
        // Only a first write that was cut short leaves no sign of any state.
        None if found.lost.is_none() => !found.is_corrupt && marks.next().is_none(),
        _ => (marks.map(Mark::version).chain(found.lost)).all(|it| merged.covers(it)),
    }
}

/// Whether a directory shows that it has gone back.
fn is_restored(survey: &Survey) -> bool {
    let mut journals = survey.states().peekable();
    journals.peek().is_some() && journals.all(|it| shows_copy(survey, it.0, it.1))
}

/// Drops what a start has made pointless.
fn tidy_roster(header: &mut Header, surveys: &[Survey]) {
    let roster = &mut header.roster;
    if surveys.iter().all(|it| it.is_readable) {
        (roster.entries).retain(|it| it.claim != Claim::Excused);
    }
    let is_listed =
        |path: &String| (surveys.iter()).any(|it| Path::new(&it.directory) == Path::new(path));
    roster.excused_paths.retain(is_listed);
    if header.is_copy {
        roster.change(&[Claim::Unsure], Claim::Due, |_| true);
    }
}

/// Whether `all` these journals may be behind what the store last wrote.
fn lacks_original(surveys: &[Survey], all: &[Tip]) -> bool {
    let tips = tips(all, None);
    let is_original = |it: &Tip| {
        let is_latest = |tip: &Tip| it.state.covers(tip.state.version);
        tips.iter().any(is_latest) && !is_copy(&surveys[it.at], it.found, it.state)
    };
    // Damage takes a journal back as a restore does, unless another directory has what it has lost.
    let is_covered = |mark: &Mark| tips.iter().any(|tip| tip.state.covers(mark.version()));
    let has_sound_tip = all.iter().any(|it| is_original(it) && !it.found.is_corrupt);
    let has_gone_back = |survey: &Survey| {
        damage(survey).is_some() && !(has_sound_tip && survey.marks.iter().all(is_covered))
    };
    let lacks_witness = |tip: &Tip| {
        !is_original(tip) && !(all.iter()).any(|it| is_original(it) && has_met(it.state, tip.state))
    };
    !all.is_empty()
        && (!all.iter().any(is_original)
            || tips.iter().any(lacks_witness)
            || surveys.iter().any(has_gone_back))
}

/// Whether two journals have had a disk in common. One that began while all of the other's disks were away is no
/// witness of what came after their backup. Format 3 did not name its disks.
fn has_met(state: &State, other: &State) -> bool {
    let disks = &other.header.disks;
    disks.is_empty() || disks.iter().any(|id| state.header.disks.contains(id))
}

/// The deepest first, and so each after all that cover it.
fn all_journals(surveys: &[Survey]) -> Vec<Tip<'_>> {
    let mut all = Vec::new();
    for (at, survey) in surveys.iter().enumerate() {
        all.extend((survey.states()).map(|(found, state)| Tip { at, found, state }));
    }
    all.sort_by_key(|it| Reverse(it.state.rank()));
    all
}

fn tips<'a>(all: &[Tip<'a>], running: Option<&State>) -> Vec<Tip<'a>> {
    let mut tips = Vec::<Tip>::new();
    for &journal in all {
        let mut later = tips.iter().map(|tip| tip.state).chain(running);
        if !later.any(|state| state.covers(journal.state.version)) {
            tips.push(journal);
        }
    }
    tips
}

/// Whether the directory has the journal that a mark names, or one that it has written since.
fn has_journal_of(survey: &Survey, mark: &Mark) -> bool {
    survey.journals.iter().any(|found| {
        let is_later = |name: Name| {
            let covers = |state: &State| state.covers(mark.version());
            name.disk == mark.journal.disk && found.state.as_ref().is_some_and(covers)
        };
        (found.name()).is_some_and(|name| name == mark.journal || is_later(name))
    })
}

/// The directory's ID, unless it has lost its journal or is a copy.
fn own_id(survey: &Survey) -> Option<DiskId> {
    let is_own = |mark: &&Mark| !mark.is_copy && has_journal_of(survey, mark);
    let is_restored = |(found, state)| shows_copy(survey, found, state);
    let id = survey.marks.iter().find(is_own)?.journal.disk;
    let latest = survey.states().max_by_key(|(_, state)| state.rank());
    (!latest.is_some_and(is_restored)).then_some(id)
}

fn is_copy(survey: &Survey, found: &Found, state: &State) -> bool {
    state.header.is_copy || shows_copy(survey, found, state)
}

/// Whether the marks of a journal's disk show that it is not what the store last wrote there. One that
/// was moved has none beside it, and one that is only damaged has its own and no other.
fn shows_copy(survey: &Survey, found: &Found, state: &State) -> bool {
    let name = found.name();
    let marks =
        || (survey.marks.iter()).filter(|it| name.is_some_and(|n| n.disk == it.journal.disk));
    let is_intact = marks().any(|mark| mark.vouches() && state.covers(mark.version()));
    let is_damaged = found.is_corrupt || found.is_torn;
    !is_intact && marks().any(|mark| !is_damaged || mark.is_copy || Some(mark.journal) != name)
}

/// Has the header wait for each journal that has left its directory, and take those that are here and
/// not at home. Returns whether any directory has lost one.
fn note_absent_journals(
    header: &mut Header,
    surveys: &[Survey],
    homes: &[Option<Home>],
    start: StartId,
) -> bool {
    let mut left = Vec::new();
    for survey in surveys {
        // The running store is itself all that can have come of its own journal.
        let marks = (survey.marks.iter()).filter(|mark| mark.journal.start != start);
        let unmet = marks.filter(|mark| !has_journal_of(survey, mark));
        left.extend(unmet.map(|mark| mark.journal));
        left.extend(&survey.format_3.awaited);
    }
    for &name in &left {
        header.wait_for(name);
    }
    for (survey, home) in surveys.iter().zip(homes) {
        let is_at_home = |name: &Name| home.as_ref().is_some_and(|it| it.name.disk == name.disk);
        for name in survey.states().filter_map(|(found, _)| found.name()) {
            if !is_at_home(&name) || header.awaited.contains(&name) {
                header.take(name);
            }
        }
        for &name in &survey.format_3.taken {
            header.take(name);
        }
    }
    left.iter().any(|name| header.awaited.contains(name))
}

fn damage(survey: &Survey) -> Option<String> {
    let is_ahead = |mark: &Mark| {
        let mut own = survey
            .states()
            .filter(|it| it.0.name() == Some(mark.journal));
        own.any(|(_, state)| !state.covers(mark.version()))
    };
    let old = survey.latest().and_then(|latest| latest.format_3);
    let what = if survey.journals.iter().any(|found| found.is_corrupt) {
        "is corrupt"
    } else if survey.marks.iter().any(is_ahead)
        || old.is_some_and(|old| survey.format_3.are_ahead_of(old))
    {
        "is older than it has been"
    } else {
        return None;
    };
    let directory = &survey.directory;
    Some(format!(
        "the journal in {directory} {what}, so changes that only it had are lost"
    ))
}

/// The new journal takes over the files of the directory's latest, since a full disk has room for no
/// others. All else that describes an earlier one goes once it is written, and so do blanks and stray salts.
fn home(survey: &Survey, name: Name) -> Home {
    let writable = (survey.journals.iter()).filter(|it| !format_3::is_carried(&it.stem));
    let reused = writable.max_by_key(|found| found.state.as_ref().map(State::rank));
    let stem = reused.map_or_else(|| journal::stem(name), |found| found.stem.clone());
    let mark = (survey.files.iter()).find(|file| file.starts_with(reached::PREFIX));
    let segments =
        BTreeSet::from_iter(survey.files.iter().filter_map(|it| segment::parse_name(it)));
    let is_spent = |file: &&String| {
        journal::stem_of(file).is_some_and(|other| other != stem)
            || (file.starts_with(reached::PREFIX) && Some(*file) != mark)
            || file.starts_with(restore::PREFIX)
            || file.starts_with(blank::PREFIX)
            || segment::parse_salt(file).is_some_and(|(id, _)| !segments.contains(&id))
            || survey.format_3.files.contains(file)
    };
    Home {
        name,
        spent: survey.files.iter().filter(is_spent).cloned().collect(),
        mark: mark.cloned(),
        current: reused.map_or(1, |found| found.generation.file),
        stream: reused.map_or(0, |found| found.last_stream),
        stem,
    }
}
