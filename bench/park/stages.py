"""The service's own stages of a ranger's wait, from the histograms of its nodes."""

from collections import Counter, defaultdict

from prometheus_client.parser import text_string_to_metric_families

STAGES = ("batching", "ack", "append", "locate", "commit", "delivery", "archive", "pause")


def summarise(before, after):
    """Takes the nodes' metrics at two times. A percentile is given as the top of its bucket."""
    sums, buckets, relayed = Counter(), defaultdict(Counter), Counter()
    for sign, texts in ((-1, before), (1, after)):
        for family in (family for text in texts for family in text_string_to_metric_families(text.decode())):
            stage = family.name.removeprefix("soundfix_").removesuffix("_seconds")
            for sample in family.samples if stage == "relayed_records" else ():
                relayed[sample.labels["outcome"]] += sign * sample.value
            for sample in family.samples if stage in STAGES else ():
                if sample.name.endswith("_sum"):
                    sums[stage] += sign * sample.value
                elif sample.name.endswith("_bucket"):
                    buckets[stage][float(sample.labels["le"])] += sign * sample.value
    rows = []
    for stage in STAGES:
        if count := max(buckets[stage].values(), default=0):
            slowest_s = min(top for top, below in buckets[stage].items() if below >= 0.99 * count)
            rows.append(f"{stage} {1000 * sums[stage] / count:.0f}/{1000 * slowest_s:.0f}")
    fates = ", ".join(f"{fate} {count:,.0f}" for fate, count in sorted(relayed.items()))
    print("Stages, mean/p99 ms:", ", ".join(rows) + (fates and f". Relayed records: {fates}"))
