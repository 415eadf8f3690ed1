//! Manifests as people give them: a JSON file, or flows on the command line.

use std::fs::File;
use std::io::{self, Read};
use std::path::Component::{CurDir, ParentDir};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, ensure};
use tagflow_api::{FILLER_PATH, FLOW_PREFIX, Flow, Submission, limits};

#[derive(clap::Args)]
pub struct ManifestArgs {
    /// A JSON manifest, or - for standard input. Its relative paths start from its directory
    manifest: Option<PathBuf>,
    /// A file to send, such as 0:1:part.bin. Repeat it for more flows
    #[arg(long = "flow", value_name = "FROM:TO:PATH", value_parser = flow, conflicts_with = "manifest")]
    flows: Vec<Flow>,
    /// Every source is synced or checks itself, and will never have other bytes. The call then waits for no sender
    #[arg(long = "final")]
    is_final: bool,
}

fn flow(text: &str) -> Result<Flow, String> {
    let [from, to, path] = text.splitn(3, ':').collect::<Vec<_>>()[..] else {
        return Err(
            "expected the sending host, the receiving host and a file, as in 0:1:part.bin".into(),
        );
    };
    let host = |text: &str| {
        text.parse()
            .map_err(|_| format!("{text:?} is not a host's number"))
    };
    Ok(Flow::file(host(from)?, host(to)?, path))
}

pub fn is_relative(path: &str) -> bool {
    !path.starts_with('/') && path != FILLER_PATH && !path.starts_with(FLOW_PREFIX)
}

impl ManifestArgs {
    pub fn is_given(&self) -> bool {
        self.manifest.is_some() || !self.flows.is_empty()
    }

    /// The manifest, with every path made absolute.
    pub fn load(self) -> Result<Submission> {
        let mut base = std::env::current_dir()?;
        let mut manifest = match &self.manifest {
            None => Submission {
                flows: self.flows,
                ..Submission::default()
            },
            Some(path) if path == Path::new("-") => parse(io::stdin()).context("standard input")?,
            Some(path) => {
                base.extend(path.parent());
                let mut load = || {
                    let manifest = parse(File::open(path)?)?;
                    base = base.canonicalize()?;
                    anyhow::Ok(manifest)
                };
                load().with_context(|| path.display().to_string())?
            }
        };
        for path in paths(&mut manifest).filter(|it| is_relative(it)) {
            let joined = from_base(&base, Path::new(path))
                .into_os_string()
                .into_string();
            *path = joined.map_err(|path| anyhow!("{} is not UTF-8", path.display()))?;
        }
        let senders = manifest.shuffles.iter_mut().flat_map(|it| &mut it.senders);
        let flows = manifest.flows.iter_mut().map(|flow| &mut flow.is_final);
        for is_final in flows.chain(senders.map(|sender| &mut sender.is_final)) {
            *is_final |= self.is_final;
        }
        Ok(manifest)
    }
}

fn parse(input: impl Read) -> Result<Submission> {
    let mut text = Vec::new();
    input
        .take(limits::BODY_BYTES as u64 + 1)
        .read_to_end(&mut text)?;
    ensure!(
        text.len() <= limits::BODY_BYTES,
        "a manifest may have at most {} MiB",
        limits::BODY_BYTES >> 20
    );
    tagflow_api::parse_json(&text).map_err(anyhow::Error::msg)
}

fn paths(manifest: &mut Submission) -> impl Iterator<Item = &mut String> {
    let flows = manifest
        .flows
        .iter_mut()
        .map(|flow| ([flow.path.as_mut(), None], &mut flow.extents));
    let senders = manifest
        .shuffles
        .iter_mut()
        .flat_map(|shuffle| &mut shuffle.senders);
    let senders = senders.map(|sender| {
        (
            [sender.path.as_mut(), sender.index.as_mut()],
            &mut sender.extents,
        )
    });
    flows.chain(senders).flat_map(|(files, extents)| {
        let extents = extents.iter_mut().flatten().map(|extent| &mut extent.path);
        files.into_iter().flatten().chain(extents)
    })
}

/// Links are the sender's to follow, when it opens the source. It refuses `..`, so that is applied
/// here, unless it follows a link, which may lead elsewhere on the sender.
pub fn from_base(base: &Path, path: &Path) -> PathBuf {
    let mut joined = base.to_owned();
    for part in path.components() {
        match part {
            CurDir => {}
            ParentDir if joined.file_name().is_some() && !joined.is_symlink() => drop(joined.pop()),
            part => joined.push(part),
        }
    }
    joined
}

#[cfg(test)]
mod tests {
    use super::*;

    fn load(text: &str) -> (PathBuf, Result<Submission>) {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("m.json");
        std::fs::write(&path, text).unwrap();
        let args = ManifestArgs {
            manifest: Some(path),
            flows: Vec::new(),
            is_final: false,
        };
        (dir.path().canonicalize().unwrap(), args.load())
    }

    #[test]
    fn a_file_saved_on_windows_loads_with_paths_from_its_directory() {
        let (dir, manifest) = load(
            "\u{feff}{\"flows\": [\r\n{\"from\": 0, \"to\": 1, \"path\": \"./a:b\"}\r\n]}\r\n\r\n",
        );
        let expected = Flow::file(0, 1, dir.join("a:b").to_str().unwrap());
        assert_eq!(manifest.unwrap().flows, [expected]);
    }

    #[test]
    fn links_in_a_relative_path_are_left_to_the_sender() {
        let dir = tempfile::tempdir().unwrap();
        std::os::unix::fs::symlink(".", dir.path().join("current")).unwrap();
        let found = |path| from_base(&dir.path().join("jobs"), Path::new(path));
        assert_eq!(found("./a/../../current/b"), dir.path().join("current/b"));
        assert_eq!(found("../current/../b"), dir.path().join("current/../b"));
    }

    #[test]
    fn the_filler_is_no_relative_path() {
        let (_, manifest) = load(r#"{"flows": [{"from": 0, "to": 1, "path": "tagflow:filler"}]}"#);
        assert_eq!(manifest.unwrap().flows, [Flow::file(0, 1, FILLER_PATH)]);
    }

    #[test]
    fn a_mistake_gets_its_line_and_cause() {
        let (_, manifest) = load("{\"flows\": [\n{\"from\": 0,\n\"too\": 1}]}");
        let message = format!("{:#}", manifest.unwrap_err());
        assert!(
            message.contains("unknown field `too`") && message.contains("line 3"),
            "{message}"
        );
    }
}
