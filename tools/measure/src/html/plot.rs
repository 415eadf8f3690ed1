//! Axes and marks, as SVG.

use html_escape::encode_safe as escape;

const MARGIN_LEFT: f64 = 58.0;
const MARGIN_RIGHT: f64 = 22.0;
const MARGIN_TOP: f64 = 10.0;
const MARGIN_BOTTOM: f64 = 42.0;
const INK: &str = "#555b66";
const GRID: &str = "#e6e8ec";

pub struct Axis {
    title: &'static str,
    logarithmic: bool,
    low: f64,
    high: f64,
    ticks: Vec<f64>,
    label: fn(f64) -> String,
}

impl Axis {
    /// From zero to the first round number that is at least `most`.
    pub fn linear(title: &'static str, most: f64, label: fn(f64) -> String) -> Self {
        let most = most.max(1e-9);
        let decade = 10f64.powf((most / 8.0).log10().floor());
        let steps = [1.0, 2.0, 5.0].map(|factor| factor * decade);
        let step = steps
            .into_iter()
            .find(|step| most / step <= 8.0)
            .unwrap_or(10.0 * decade);
        let ticks: Vec<f64> = (0..=(most / step).ceil() as u32)
            .map(|n| f64::from(n) * step)
            .collect();
        Self {
            title,
            logarithmic: false,
            low: 0.0,
            high: ticks[ticks.len() - 1],
            ticks,
            label,
        }
    }

    /// Whole decades around `values`, from no lower than `floor`. Values below that are drawn on it.
    pub fn decades(
        title: &'static str,
        values: impl Iterator<Item = f64>,
        floor: f64,
        label: fn(f64) -> String,
    ) -> Self {
        let (least, most) = values.fold((f64::MAX, floor), |(least, most), v| {
            (least.min(v), most.max(v))
        });
        let first = least.clamp(floor, most).log10().floor() as i32;
        let last = (most.log10().ceil() as i32).max(first + 1);
        let ticks: Vec<f64> = (first..=last).map(|power| 10f64.powi(power)).collect();
        Self {
            title,
            logarithmic: true,
            low: ticks[0],
            high: ticks[ticks.len() - 1],
            ticks,
            label,
        }
    }

    /// Where a value lies, from 0 to 1.
    pub fn position(&self, value: f64) -> f64 {
        let value = value.clamp(self.low, self.high);
        match self.logarithmic {
            true => (value / self.low).ln() / (self.high / self.low).ln(),
            false => (value - self.low) / (self.high - self.low),
        }
    }
}

pub struct Plot {
    width: f64,
    height: f64,
    x: Axis,
    y: Axis,
    marks: String,
}

impl Plot {
    pub fn new(width: f64, height: f64, x: Axis, y: Axis) -> Self {
        let mut plot = Self {
            width,
            height,
            x,
            y,
            marks: String::new(),
        };
        plot.draw_axes();
        plot
    }

    pub fn line(&mut self, points: &[(f64, f64)], colour: &str) {
        let points: Vec<String> = points
            .iter()
            .map(|&(x, y)| format!("{:.1},{:.1}", self.left(x), self.top(y)))
            .collect();
        self.marks += &format!(
            "<polyline points='{}' fill='none' stroke='{colour}' stroke-width='2.2' stroke-linejoin='round'/>",
            points.join(" ")
        );
    }

    pub fn dot(&mut self, (x, y): (f64, f64), colour: &str, opacity: f64, hint: &str) {
        self.marks += &format!(
            "<circle cx='{:.1}' cy='{:.1}' r='2.6' fill='{colour}' opacity='{opacity}'><title>{}</title></circle>",
            self.left(x),
            self.top(y),
            escape(hint)
        );
    }

    /// Boxes of one colour, each from one corner to the opposite one, that light up together.
    pub fn boxes(&mut self, corners: &[[(f64, f64); 2]], colour: &str, hint: &str) {
        let outline = |&[(x0, y0), (x1, y1)]: &[(f64, f64); 2]| {
            let (left, right, bottom, top) =
                (self.left(x0), self.left(x1), self.top(y0), self.top(y1));
            format!("M{left:.1} {bottom:.1}H{right:.1}V{top:.1}H{left:.1}z")
        };
        let path: String = corners.iter().map(outline).collect();
        self.marks += &format!(
            "<path d='{path}' fill='{colour}'><title>{}</title></path>",
            escape(hint)
        );
    }

    /// Names the series, in a corner: the top left unless `low_right`.
    pub fn legend<'a>(
        &mut self,
        series: impl ExactSizeIterator<Item = (&'a str, &'a str)>,
        low_right: bool,
    ) {
        let (left, first) = match low_right {
            true => (
                self.width - MARGIN_RIGHT - 110.0,
                self.height - MARGIN_BOTTOM - 18.0 * series.len() as f64,
            ),
            false => (MARGIN_LEFT + 12.0, MARGIN_TOP + 16.0),
        };
        for (row, (name, colour)) in series.enumerate() {
            let top = first + 18.0 * row as f64;
            self.marks += &format!(
                "<rect x='{left}' y='{}' width='16' height='4' fill='{colour}'/>",
                top - 2.0
            );
            self.text(left + 22.0, top + 4.0, "start", name);
        }
    }

    /// A whole SVG document, which can also stand inside a page.
    pub fn finish(self, description: &str) -> String {
        format!(
            "<svg xmlns='http://www.w3.org/2000/svg' viewBox='0 0 {} {}' role='img' aria-label='{}' \
             font-family='system-ui, sans-serif' font-size='12' fill='{INK}'>\
             <rect width='100%' height='100%' fill='#fff'/>{}</svg>\n",
            self.width,
            self.height,
            escape(description),
            self.marks
        )
    }

    fn draw_axes(&mut self) {
        let (right, bottom) = (self.width - MARGIN_RIGHT, self.height - MARGIN_BOTTOM);
        for tick in self.x.ticks.clone() {
            let x = self.left(tick);
            self.marks += &format!(
                "<line x1='{x:.1}' x2='{x:.1}' y1='{MARGIN_TOP}' y2='{bottom}' stroke='{GRID}'/>"
            );
            self.text(x, bottom + 16.0, "middle", &(self.x.label)(tick));
        }
        for tick in self.y.ticks.clone() {
            let y = self.top(tick);
            self.marks += &format!(
                "<line x1='{MARGIN_LEFT}' x2='{right}' y1='{y:.1}' y2='{y:.1}' stroke='{GRID}'/>"
            );
            self.text(MARGIN_LEFT - 6.0, y + 4.0, "end", &(self.y.label)(tick));
        }
        self.text(
            (MARGIN_LEFT + right) / 2.0,
            self.height - 6.0,
            "middle",
            self.x.title,
        );
        self.marks += "<g transform='rotate(-90)'>";
        self.text(-(MARGIN_TOP + bottom) / 2.0, 12.0, "middle", self.y.title);
        self.marks += "</g>";
    }

    fn text(&mut self, x: f64, y: f64, anchor: &str, text: &str) {
        self.marks += &format!(
            "<text x='{x:.1}' y='{y:.1}' text-anchor='{anchor}'>{}</text>",
            escape(text)
        );
    }

    fn left(&self, x: f64) -> f64 {
        MARGIN_LEFT + self.x.position(x) * (self.width - MARGIN_LEFT - MARGIN_RIGHT)
    }

    fn top(&self, y: f64) -> f64 {
        MARGIN_TOP + (1.0 - self.y.position(y)) * (self.height - MARGIN_TOP - MARGIN_BOTTOM)
    }
}
