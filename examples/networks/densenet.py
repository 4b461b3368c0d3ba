"""MONAI's DenseNet-121, as it is. The job says where to cut it. Needs `pip install monai`."""

from monai.networks.nets import DenseNet121

from splitledger import Setting, SplitNetwork


def build(setting: Setting, side: int = 128) -> SplitNetwork:
    model = DenseNet121(spatial_dims=2, in_channels=1, out_channels=setting.findings)
    return SplitNetwork(model=model, input_shape=(1, side, side))
