#[macro_export]
macro_rules! knob {
    ($name:literal, $default:expr) => {{
        static V: std::sync::LazyLock<f64> = std::sync::LazyLock::new(|| {
            std::env::var($name).map_or($default as f64, |v| v.parse().unwrap())
        });
        *V
    }};
}

#[macro_export]
macro_rules! trace {
    ($($a:tt)*) => {{ use std::io::Write; let l = format!($($a)*); let _ = std::fs::OpenOptions::new().append(true).create(true).open("/tmp/ntrace").unwrap().write_all(format!("{} {l}\n", std::process::id()).as_bytes()); }};
}
