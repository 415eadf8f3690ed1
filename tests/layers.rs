//! Holds a crate's imports to the table of layers in its documentation. The protocol's and the store's
//! tests both include this file, and each names the file with its table in `LAYERS`.

use std::fs;
use std::path::{Path, PathBuf};

/// The source files at or under the path, without those that only tests use.
fn sources(path: PathBuf) -> Vec<PathBuf> {
    if ["tests", "golden.rs", "model.rs"]
        .iter()
        .any(|it| path.ends_with(it))
    {
        Vec::new()
    } else if path.is_dir() {
        let entries = fs::read_dir(path).unwrap();
        entries.flat_map(|it| sources(it.unwrap().path())).collect()
    } else {
        Vec::from_iter(
            path.extension()
                .is_some_and(|it| it == "rs")
                .then_some(path),
        )
    }
}

/// What a module that is `depth` levels below `parent` takes from it, up to its first inline module.
fn imports(source: &str, parent: &str, depth: usize) -> Vec<String> {
    let code = source.replace(&"super::".repeat(depth), parent);
    let lines = code.lines().filter(|line| !line.trim().starts_with("//"));
    let lines = lines.take_while(|line| !(line.contains("mod ") && line.ends_with('{')));
    let mut found = Vec::new();
    for rest in lines.flat_map(|line| line.split(parent).skip(1)) {
        let paths = rest
            .strip_prefix('{')
            .map_or(vec![rest], |list| list.split(", ").collect());
        for path in paths {
            found.extend(path.split([':', ';', '}']).next().map(str::to_owned));
        }
    }
    found
}

#[test]
fn no_module_imports_a_later_one() {
    let table = Path::new(env!("CARGO_MANIFEST_DIR")).join(crate::LAYERS);
    let root = table.parent().unwrap().to_owned();
    let parent = match root.file_name().unwrap().to_str().unwrap() {
        "src" => "crate::".to_owned(),
        folder => format!("{folder}::"),
    };
    let page = fs::read_to_string(&table).unwrap();
    let rows = page.lines().filter(|line| line.starts_with("//! |"));
    let layers = Vec::from_iter(rows.map(|row| Vec::from_iter(row.split('`').skip(1).step_by(2))));
    let (order, top) = (layers.concat(), layers.last().unwrap());
    let place = |name: &str| order.iter().position(|it| *it == name);

    let mut upward = Vec::new();
    for file in sources(root.clone()).into_iter().filter(|it| *it != table) {
        let name = file.strip_prefix(&root).unwrap().to_str().unwrap();
        let parts = name.trim_end_matches(".rs").split('/');
        let path = Vec::from_iter(parts.filter(|part| *part != "mod"));
        let module = path[0];
        let own = place(module).unwrap_or_else(|| panic!("the table lacks `{module}`"));
        for import in imports(&fs::read_to_string(&file).unwrap(), &parent, path.len()) {
            // Anything but a module is an item of the parent, and only its constants depend on nothing.
            let is_constant = import.contains('_') && import == import.to_uppercase();
            if place(&import).map_or(!is_constant, |it| it > own) && !top.contains(&module) {
                upward.push(format!("{name} imports {import}"));
            }
        }
    }
    assert!(upward.is_empty(), "{upward:#?}");
}
