"""`skerry fuzz`."""

import os
import sys
from pathlib import Path

import click

from skerry.model.errors import BadInput
from skerry.strategies import DEFAULT
from skerry_testbed.baselines.central import any_strategy
from skerry_testbed.fuzz import CampaignTotals, campaign, run_trial
from skerry_testbed.fuzz.belt_cases import with_belt_cases, with_lost_orders
from skerry_testbed.fuzz.bundle_cases import with_bundles
from skerry_testbed.fuzz.campaign import followed_up
from skerry_testbed.fuzz.chute_cases import with_chutes
from skerry_testbed.fuzz.counting_chutes import with_counting_chutes
from skerry_testbed.fuzz.deck_cases import with_deck_cases
from skerry_testbed.fuzz.distant_cases import with_distant_cases
from skerry_testbed.fuzz.evacuation_operator import with_evacuations
from skerry_testbed.fuzz.harsh_cases import with_harsh_cases
from skerry_testbed.fuzz.one_way_floors import on_one_way_floors
from skerry_testbed.fuzz.scanner_cases import with_scanner_cases
from skerry_testbed.fuzz.solid_cases import with_solid_cases
from skerry_testbed.fuzz.stand_cases import with_slips, with_stands
from skerry_testbed.fuzz.transfer_nemesis import with_slow_transfers
from skerry_testbed.fuzz.upkeep_cases import with_upkeep_cases
from skerry_testbed.fuzz.write_off_operator import with_write_offs
from skerry_testbed.fuzz.zone_cases import with_zones
from skerry_testbed.history.integrity import seal
from skerry_testbed.machine import run_folder
from skerry_testbed.world.scenario import LARGEST_SEED

_PROGRESS_EVERY = 100
_SEED = click.IntRange(-LARGEST_SEED, LARGEST_SEED)


@click.command()
@click.option("--seeds", type=click.IntRange(min=1), default=200, show_default=True, help="How many to run.")
@click.option("--first", type=_SEED, default=0, show_default=True, help="The first of them.")
@click.option("--jobs", type=click.IntRange(min=1), help="Processes; by default one for each core.")
@click.option("--strategy", default=DEFAULT, show_default=True, help="Or cbba, central, or a plugin's name.")
@click.option("--seed", type=_SEED, help="Replay this seed alone, and keep its history.")
@click.option("--out", type=click.Path(path_type=Path), help="Where to keep it; by default runs/fuzz-SEED.")
# --fixed-site shows whether a failure needs a change of the site: seven seeds that were left open finished
# with it (journal/78-tasks-still-open.md). It is off because it tests less. Use it to narrow a failure down.
@click.option("--fixed-site", is_flag=True, help="Leave out the operator who changes the site.")
# --no-late-copies shows whether a failure needs a late request. Its gain was not measured. It is off because
# it tests less: 3,000 seeds had 18,377 late copies (journal/75-late-requests.md). Use it to narrow a failure
# down.
@click.option("--no-late-copies", is_flag=True, help="Deliver no request after its client gave it up.")
# --run-on tells a slow task from one that never ends, as in journal/bugs/54-a-task-that-no-robot-fetches.md.
# Its gain was not measured. It is off so that a seed is replayed as it was first judged. Use it when a
# campaign, which runs open seeds on by itself, prints it.
@click.option("--run-on", is_flag=True, help="With --seed: give its tasks two hours to end.")
def fuzz(
    seeds: int,
    first: int,
    jobs: int | None,
    strategy: str,
    seed: int | None,
    out: Path | None,
    fixed_site: bool,
    no_late_copies: bool,
    run_on: bool,
) -> None:
    """Run random small floors, loads and faults on virtual time, and judge each against the promises.

    Seeds from 30,000,000 to 30,999,999 have solid robots on random floors, and one is run for every two.
    The million from 32,000,000 have them while the plan changes, and one is run for every eight.
    Seeds from 35,000,000 to 35,999,999 have random LIF layouts.
    Those from 37,100,000 to 37,999,999 have vehicles with only a scanner, and one is run for every sixteen.
    Seeds from 100,000,000 on aim their faults at transfers, on hardware that has sensors or not.
    For each odd seed below that, the seed 100,000,000 higher is run as well.
    The ten million from 140,000,000 have late parcels and lost belt files, and one is run for every four.
    Of those, the last million lose orders to pick instead, and one is run for every sixteen.
    Those from 200,000,000 on have harsher clients, floors and faults, and one is run for every four.
    Those from 300,000,000 on are harsher on the auction, and are run only if asked for.
    From 350,000,000 on, their plans also change the radio's key.
    Those from 400,000,000 on write off stations that still run behind a cut, and one is run for every eight.
    Those from 500,000,000 on sort to chutes that fill, and change routes. One is run for every two.
    Those from 600,000,000 on have mirrors and zones, and one is run for every four.
    Those from 700,000,000 on evacuate silent stations, and one is run for every eight.
    Those from 800,000,000 on have controllers, orderly restarts and cut links. One is run for every four.
    Those from 900,000,000 on have slow robots and distant chutes, and one is run for every eight.
    Those from 1,000,000,000 on have stands that a person tends, and one is run for every four.
    Those from 1,050,000,000 on have a person who swaps parcels, and one is run for every eight.
    Those from 1,100,000,000 on break drops at chutes that only count, and one is run for every sixteen.
    Those from 1,200,000,000 on have parcels that fall, stick or come in twos, and one is run for every four.
    Those from 2,000,000,000 on give most kinds several load positions, and one is run for every two.
    """
    chosen, tally = any_strategy(strategy), CampaignTotals()
    flag = " --fixed-site" * fixed_site + " --no-late-copies" * no_late_copies
    if seed is None:
        if out or run_on:
            raise BadInput(f"{'--out' if out else '--run-on'}: expected only with --seed")
        jobs = jobs or os.cpu_count() or 1
        chosen_seeds = with_harsh_cases(with_slow_transfers(range(first, first + seeds)))
        chosen_seeds = with_chutes(chosen_seeds, range(first, first + seeds))
        chosen_seeds = with_write_offs(on_one_way_floors(chosen_seeds), range(first, first + seeds))
        chosen_seeds = with_solid_cases(chosen_seeds, range(first, first + seeds))
        chosen_seeds = with_scanner_cases(chosen_seeds, range(first, first + seeds))
        chosen_seeds = with_zones(chosen_seeds, range(first, first + seeds))
        chosen_seeds = with_evacuations(chosen_seeds, range(first, first + seeds))
        chosen_seeds = with_belt_cases(chosen_seeds, range(first, first + seeds))
        chosen_seeds = with_lost_orders(chosen_seeds, range(first, first + seeds))
        chosen_seeds = with_upkeep_cases(chosen_seeds, range(first, first + seeds))
        chosen_seeds = with_distant_cases(chosen_seeds, range(first, first + seeds))
        chosen_seeds = with_stands(chosen_seeds, range(first, first + seeds))
        chosen_seeds = with_slips(chosen_seeds, range(first, first + seeds))
        chosen_seeds = with_counting_chutes(chosen_seeds, range(first, first + seeds))
        chosen_seeds = with_deck_cases(chosen_seeds, range(first, first + seeds))
        chosen_seeds = with_bundles(chosen_seeds, range(first, first + seeds))
        for trial in campaign(chosen_seeds, strategy, jobs, not fixed_site, not no_late_copies):
            tally.add(trial)
            if failures := trial.later_failures or trial.failures:
                again = flag + " --run-on" * bool(trial.later_failures)
                verdict = "OPEN WITH CENTRAL TOO," if trial.beyond_central else "FAILED"
                click.echo(f"{verdict} seed {trial.seed}: {failures[0].story}")
                click.echo(f"    replay: skerry fuzz --seed {trial.seed} --strategy {strategy}{again}")
            if tally.trials % _PROGRESS_EVERY == 0:
                click.echo(
                    f"{tally.trials:,} of {len(chosen_seeds):,} seeds, {len(tally.failed)} failed", err=True
                )
    else:
        out = out or Path(f"runs/fuzz-{seed}")
        with run_folder.locked(out):
            run_folder.clear(out)
            trial = run_trial(seed, chosen, out, not fixed_site, not no_late_copies, run_on)
            seal(out)
        if not run_on:
            trial = followed_up(trial, strategy, not fixed_site, not no_late_copies)
        tally.add(trial)
    click.echo("\n".join(tally.lines()))
    if seed is not None:
        for failure in trial.later_failures or trial.failures:
            click.echo(f"{'OPEN WITH CENTRAL TOO' if trial.beyond_central else 'FAILED'}: {failure.story}")
        click.echo(f"To read what happened: skerry history {out}")
    sys.exit(1 if tally.broken else 3 if tally.failed else 0)
