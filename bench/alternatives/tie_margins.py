"""Rules for widening the ties' error, on many draws: `python -m bench.alternatives.tie_margins`.

Every fix of a site shares one draw of the ties, so a rule is judged by the share of sites over 5% misses.
The fit is a similarity with no tie set aside. See journal/tied-ellipses.md.
"""

import numpy as np
from scipy import stats
from scipy.special import softmax

from soundfix.calibrate.georeference.georeference import MARGIN
from soundfix.model.location import SIGMAS_95

NUM_SITES, NUM_FIXES, NUM_TIES, HALF_SIDE_M = 10_000, 120, 8, 1700.0
OWN_SIGMA_M, OWN_STATED_M = 1.2, 2.2  # a fix's own error on each axis, and what its ellipse allows for it
FREEDOM = 2 * NUM_TIES - 4
FLATTERY = np.geomspace(1.0, 4.0, 25)
PHONES = ("honest", "1.5 times worse", "twice", "Student-t", "2 m in common")


def posterior(misfit, honest_share):
    """The mean excess, if phones are honest at this share of sites and up to four times worse at the rest."""
    prior = (1 - honest_share) / len(FLATTERY) + honest_share * (FLATTERY == 1)
    log_likelihood = -FREEDOM * np.log(FLATTERY) - misfit[:, None] / FLATTERY**2 / 2
    return softmax(np.log(prior) + log_likelihood, axis=1) @ FLATTERY**2


RULES = {
    "no margin": lambda misfit: np.ones(len(misfit)),
    "margin alone": lambda misfit: np.full(len(misfit), MARGIN),
    "shipped": lambda misfit: MARGIN * np.maximum(1, misfit / (FREEDOM + 1)),
    "margin of 3": lambda misfit: 3 * np.maximum(1, misfit / (FREEDOM + 1)),
    "Student-t at 99%": lambda misfit: misfit / FREEDOM * stats.f.ppf(0.99, 2, FREEDOM) * 2 / SIGMAS_95**2,
    "posterior, 80% honest": lambda misfit: MARGIN * posterior(misfit, 0.8),
    "posterior, 60% honest": lambda misfit: MARGIN * posterior(misfit, 0.6),
}


def draw(phones):
    """Return each site's misfit, and each fix's squared error and the variance that its ties state."""
    rng = np.random.default_rng(0)

    def noise(count):
        return rng.normal(size=(NUM_SITES, count, 2)) @ [1, 1j]

    def total(values):
        return (values / sigma_m**2).sum(axis=1, keepdims=True)

    place_m = rng.uniform(-HALF_SIDE_M, HALF_SIDE_M, (NUM_SITES, NUM_TIES + NUM_FIXES, 2)) @ [1, 1j]
    sigma_m = rng.integers(4, 13, (NUM_SITES, NUM_TIES)) / 1.51
    error_m = sigma_m * noise(NUM_TIES) * {"1.5 times worse": 1.5, "twice": 2.0}.get(phones, 1.0)
    if phones == "Student-t":  # four degrees of freedom, with the stated 68% radius
        error_m *= 0.86 * np.sqrt(4 / rng.chisquare(4, sigma_m.shape))
    error_m += 2.0 * noise(1) * (phones == "2 m in common")
    arm_m, fix_m = np.hsplit(place_m - total(place_m[:, :NUM_TIES]) / total(1), [NUM_TIES])
    leverage = total(np.abs(arm_m) ** 2)
    shift_m, turn = total(error_m) / total(1), total(arm_m.conj() * error_m) / leverage
    misfit = total(np.abs(error_m - shift_m - turn * arm_m) ** 2)[:, 0]
    missed_m = shift_m + turn * fix_m + OWN_SIGMA_M * noise(NUM_FIXES)
    return misfit, np.abs(missed_m) ** 2, 1 / total(1) + np.abs(fix_m) ** 2 / leverage


def main():
    draws = [draw(phones) for phones in PHONES]
    print("| Rule |", " | ".join(PHONES), "| Semi-major, m: median, p95 |")
    for name, rule in RULES.items():
        stated_m2 = [rule(misfit)[:, None] * ties_m2 + OWN_STATED_M**2 for misfit, _, ties_m2 in draws]
        misses = [(own[1] > SIGMAS_95**2 * m2).mean(axis=1) for own, m2 in zip(draws, stated_m2, strict=True)]
        major_m = np.quantile(SIGMAS_95 * np.median(stated_m2[0], axis=1) ** 0.5, [0.5, 0.95])
        cells = [f"{np.mean(share > 0.05):.1%}" for share in misses]
        print(f"| {name} |", " | ".join(cells), f"| {major_m[0]:.1f}, {major_m[1]:.1f} |")


if __name__ == "__main__":
    main()
