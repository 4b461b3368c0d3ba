"""MONAI's DenseNet-121, cut in three. Needs `pip install monai`."""

from monai.networks.nets import DenseNet121
from torch import nn

from splitledger import Setting, SplitNetwork


def build(setting: Setting, side: int = 128) -> SplitNetwork:
    whole = DenseNet121(spatial_dims=2, in_channels=1, out_channels=setting.findings)
    return SplitNetwork(
        bottom=whole.features[:4],  # convolution, BatchNorm, ReLU and pooling
        trunk=nn.Sequential(*whole.features[4:], *whole.class_layers[:-1]),  # 28 MB of weights
        head=whole.class_layers[-1],
        input_shape=(1, side, side),
    )
