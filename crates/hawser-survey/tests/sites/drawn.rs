//! Random sites of three links, with their traffic. The program's tests survey the same ones with real processes.

use fastrand::Rng;

pub const CUTS: [Option<&str>; 4] = [None, Some("fibre"), Some("5g"), Some("radio")];
pub const FIRST_SEED: u64 = 106_439;
pub const SURVEY_SECONDS: u64 = 60;

pub struct Site {
    pub seed: u64,
    pub paths: String,
    pub video_mbit: u64,
    pub keyframe_kb: u64,
}

impl Site {
    pub fn draw(seed: u64) -> Self {
        let mut rng = Rng::with_seed(seed);
        let kinds = [
            ("fibre", 20..80, 2..12, 0.001),
            ("5g", 8..50, 10..30, 0.05),
            ("radio", 6..40, 5..40, 0.08),
        ];
        let paths = kinds.map(|(name, mbit, delay, loss)| {
            let bursts = match rng.u8(..4) {
                0 => format!("burst_packets = {}", rng.u32(1..20)),
                _ => format!("burst_ms = {}", rng.u32(3..25)),
            };
            format!(
                "[[paths]]\nname = '{name}'\nrate_mbit = {}\nqueue_ms = {}\nmtu = {}\nnear.delay_ms = 0\n\
                 far = {{ delay_ms = {}, back_delay_ms = {}, jitter_ms = {}, loss = {:.4}, {bursts} }}\n",
                rng.u32(mbit),
                rng.choice([10, 30, 100, 300]).unwrap(),
                rng.choice([1500, 1492, 1428]).unwrap(),
                rng.u32(delay.clone()),
                rng.u32(delay),
                rng.u32(..4),
                loss * rng.f64() * rng.f64(),
            )
        });
        let video_mbit = rng.u64(3..10);
        Self { seed, paths: paths.concat(), video_mbit, keyframe_kb: video_mbit * rng.u64(8..30) }
    }
}
