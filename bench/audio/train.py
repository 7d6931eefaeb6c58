"""Trains the default classifier: `python -m bench.audio.train FOLDER WEIGHTS.npz`.

FOLDER has clones of the repositories in `src/soundfix/detect/classifier-credits.md`. This needs `torch` and
`openpyxl`, which soundfix does not install.
"""

import argparse
from pathlib import Path

import numpy as np
import torch
from torch import nn

from bench.audio import recordings, scenes
from bench.audio.synthetic import RATE_HZ
from soundfix.detect import classifier

_WIDTHS = (3, 16, 32, 32, 48, 96, 96, 96)
_BATCH = 64
_REUSE = 4
"""Drawing a clip costs more than learning from it, so each is used about this often."""
_POOL = 20_000


class Network(nn.Module):
    """The twin of `classifier.log_odds`, with batch normalisation."""

    def __init__(self):
        super().__init__()
        self.convolutions, self.norms = nn.ModuleList(), nn.ModuleList()
        bands = classifier.NUM_BANDS // np.prod([step for _, step in classifier.STRIDES])
        for layer, stride in enumerate(classifier.STRIDES):
            inputs = _WIDTHS[layer] * (bands if layer == classifier.NUM_PLANAR else 1)
            size = (
                (3, 3) if layer < classifier.NUM_PLANAR else (3 if layer == classifier.NUM_PLANAR else 9, 1)
            )
            padding = (size[0] // 2, size[1] // 2)
            self.convolutions.append(nn.Conv2d(inputs, _WIDTHS[layer + 1], size, stride, padding, bias=False))
            self.norms.append(nn.BatchNorm2d(_WIDTHS[layer + 1]))
        self.dropout, self.out = nn.Dropout(0.2), nn.Linear(3 * _WIDTHS[-1], 2)

    def forward(self, planes):
        planes = planes.permute(0, 3, 1, 2)
        for layer, (convolution, norm) in enumerate(zip(self.convolutions, self.norms, strict=True)):
            if layer == classifier.NUM_PLANAR:
                planes = planes.permute(0, 2, 3, 1).flatten(2).unsqueeze(2).permute(0, 3, 1, 2)
            planes = norm(convolution(planes)).relu()
        steps = planes[..., 0]
        onset = round(steps.shape[2] * (1 - classifier.AFTER_ONSET_S / classifier.CLIP_S))
        return self.out(self.dropout(torch.cat([steps[..., onset + 1], steps.mean(2), steps.amax(2)], 1)))

    @torch.no_grad()
    def load(self, path, planes):
        """Go on from saved weights. Each normalisation starts by undoing itself on these inputs."""
        weights = {name: torch.tensor(each, dtype=torch.float32) for name, each in np.load(path).items()}
        self.out.load_state_dict({"weight": weights["kernel_out"], "bias": weights["bias_out"]})
        hooks = []
        for layer, (convolution, norm) in enumerate(zip(self.convolutions, self.norms, strict=True)):

            def undo(norm, inputs, bias=weights[f"bias{layer}"]):
                norm.weight[:], norm.bias[:] = inputs[0].std((0, 2, 3)), inputs[0].mean((0, 2, 3)) + bias

            convolution.weight[:] = weights[f"kernel{layer}"]
            hooks.append(norm.register_forward_pre_hook(undo))
        self(planes.float())
        for hook in hooks:
            hook.remove()

    def save(self, path):
        self.eval()
        layers = map(nn.utils.fuse_conv_bn_eval, self.convolutions, self.norms)
        weights = {}
        for name, layer in [*enumerate(layers), ("_out", self.out)]:
            weights |= {f"kernel{name}": layer.weight, f"bias{name}": layer.bias}
        np.savez_compressed(path, **{name: each.detach().half().numpy() for name, each in weights.items()})


class Scenes(torch.utils.data.Dataset):
    def __init__(self, clips, count, seed):
        self._clips, self._count, self._seed = clips, count, seed

    def __len__(self):
        return self._count

    def __getitem__(self, number):
        wave, labels = scenes.scene(np.random.default_rng([self._seed, number]), self._clips)
        return classifier.spectrogram(wave[:, None], RATE_HZ).astype(np.float16), np.float32(labels)


def train(clips, num_scenes, seed, workers, start=None):
    torch.manual_seed(seed)
    network = Network().to(memory_format=torch.channels_last)
    loader = torch.utils.data.DataLoader(Scenes(clips, num_scenes, seed), _BATCH, num_workers=workers)
    if start:
        network.load(start, next(iter(torch.utils.data.DataLoader(loader.dataset, 8 * _BATCH)))[0])
    optimizer = torch.optim.AdamW(network.parameters(), weight_decay=0.05)
    schedule = torch.optim.lr_scheduler.OneCycleLR(
        optimizer, 1e-3 if start else 4e-3, _REUSE * len(loader), pct_start=0.1
    )
    pool, losses = [], []
    for step, fresh in enumerate(loader):
        pool = [*pool[-_POOL:], *zip(*(each.clone() for each in fresh), strict=True)]
        for _ in range(_REUSE):
            chosen = [pool[index] for index in torch.randint(len(pool), (_BATCH,))]
            planes, labels = map(torch.stack, zip(*chosen, strict=True))
            with torch.autocast("cpu", torch.bfloat16):
                odds = network(planes.bfloat16())
            loss = nn.functional.binary_cross_entropy_with_logits(odds.float(), labels)
            optimizer.zero_grad()
            loss.backward()
            optimizer.step()
            schedule.step()
            losses.append(loss.item())
        if step % 100 == 0:
            print(f"{step} of {len(loader)}: loss {np.mean(losses[-300:]):.4f}", flush=True)
    return network


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("weights", type=Path)
    parser.add_argument("--folds", default="1234", help="Of ESC-10. The fifth is kept for the final figure.")
    parser.add_argument("--scenes", type=int, default=280_000)
    parser.add_argument("--start", type=Path, help="Weights to go on from.")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--workers", type=int, default=2)
    arguments = parser.parse_args()
    torch.set_num_threads(3)
    clips = recordings.load(arguments.folder, set(map(int, arguments.folds)))
    print({sort: len(each) for sort, each in clips.items()}, flush=True)
    train(clips, arguments.scenes, arguments.seed, arguments.workers, arguments.start).save(arguments.weights)
