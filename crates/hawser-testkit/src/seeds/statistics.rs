//! Whether one sample is above another by more than luck.

/// The chance that `new` ranks this high or higher among `old`, if both come from one distribution.
///
/// This is the exact permutation test on Savage scores, so it holds for any tails and any ties. Those
/// scores grow quickly towards the top, so that a few very bad runs count too.
pub fn chance_of_ranking_so_high(new: &[f64], old: &[f64]) -> f64 {
    let all = [new, old].concat();
    let score = |value: &f64| {
        let above = all.iter().filter(|it| *it > value).count();
        let equal = all.iter().filter(|it| *it == value).count();
        let from_top = (above as f64 + equal as f64 / 2.0) / all.len() as f64;
        // Whole numbers can be counted by their sum.
        (-8.0 * from_top.ln()).round() as usize
    };
    let scores = Vec::from_iter(all.iter().map(score));
    let seen: usize = scores[..new.len()].iter().sum();
    // The ways to choose so many scores with each sum. The last sum stands for all higher ones too.
    let mut ways = vec![vec![0.0; seen + 1]; new.len() + 1];
    ways[0][0] = 1.0;
    for score in scores {
        for chosen in (0..new.len()).rev() {
            let [fewer, more] = ways.get_disjoint_mut([chosen, chosen + 1]).unwrap();
            for (sum, ways) in fewer.iter().enumerate() {
                more[seen.min(sum + score)] += ways;
            }
        }
    }
    ways[new.len()][seen] / ways[new.len()].iter().sum::<f64>()
}

/// How far the logarithms of one sample lie above those of another. Logarithms let small and large
/// figures count alike, and keep one bad run from deciding.
#[derive(Clone, Copy)]
pub struct Shift {
    pub mean: f64,
    /// That of the mean, by luck alone.
    pub variance: f64,
}

impl Shift {
    pub fn between(new: &[f64], old: &[f64]) -> Self {
        let logs = |values: &[f64]| Vec::from_iter(values.iter().map(|it| it.ln_1p()));
        let (new, old) = (logs(new), logs(old));
        let (old_mean, [news, olds]) = (mean(&old), [new.len() as f64, old.len() as f64]);
        let squares: f64 = old.iter().map(|it| (it - old_mean).powi(2)).sum();
        let variance = squares / (olds - 1.0).max(1.0) * (1.0 / news + 1.0 / olds);
        Self { mean: mean(&new) - old_mean, variance }
    }

    pub fn mean_of(shifts: &[Self]) -> Self {
        let count = shifts.len().max(1) as f64;
        Self {
            mean: shifts.iter().map(|it| it.mean).sum::<f64>() / count,
            variance: shifts.iter().map(|it| it.variance).sum::<f64>() / count / count,
        }
    }
}

pub fn mean(values: &[f64]) -> f64 {
    values.iter().sum::<f64>() / values.len() as f64
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_chance_is_the_share_of_the_choices_that_rank_as_high() {
        let chance = chance_of_ranking_so_high;
        assert_eq!(chance(&[8.0, 9.0], &[1.0, 2.0, 3.0]), 1.0 / 10.0);
        assert_eq!(chance(&[0.0, 9.0], &[0.0; 8]), 2.0 / 10.0);
        assert_eq!(chance(&[1.0, 2.0], &[3.0, 4.0, 1e9]), 1.0);
        assert_eq!(chance(&[5.0; 8], &[5.0; 20]), 1.0);
    }

    #[test]
    fn the_chance_holds_for_heavy_tails() {
        let mut rng = fastrand::Rng::with_seed(1);
        let mut draw = |count| Vec::from_iter((0..count).map(|_| rng.f64().powi(-2).floor()));
        let alarms = (0..4_000).filter(|_| chance_of_ranking_so_high(&draw(8), &draw(32)) <= 0.02);
        assert!((40..=110).contains(&alarms.count()));
    }
}
