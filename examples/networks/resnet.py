"""MONAI's ResNet-18, as it is. The job says where to cut it. Needs `pip install monai`."""

from monai.networks.nets import resnet18

from splitledger import Setting, SplitNetwork


def build(setting: Setting, side: int = 64) -> SplitNetwork:
    sizes = {"spatial_dims": 2, "n_input_channels": 1, "num_classes": setting.findings}
    return SplitNetwork(model=resnet18(conv1_t_stride=2, **sizes), input_shape=(1, side, side))
