"""One of MONAI's ResNets, as it is. The job says where to cut it. Needs `pip install monai`."""

from monai.networks import nets

from splitledger import Setting, SplitNetwork


def build(setting: Setting, side: int = 64, depth: int = 18) -> SplitNetwork:
    sizes = {"spatial_dims": 2, "n_input_channels": 1, "num_classes": setting.findings}
    model = getattr(nets, f"resnet{depth}")(conv1_t_stride=2, **sizes)
    return SplitNetwork(model=model, input_shape=(1, side, side))
