"""A segmentation of NIfTI volumes by MONAI's U-Net: which voxels are organ, and which tumour?"""

from monai.networks.nets import UNet
from monai.transforms import Compose, RandFlipd, RandGaussianNoised

from splitledger import Segmentation, Setting, SplitNetwork


def build(setting: Setting) -> SplitNetwork:
    flip = RandFlipd(["image", "label"], prob=0.5, spatial_axis=2)
    return SplitNetwork(
        model=UNet(3, 1, setting.findings, channels=(16, 16, 16), strides=(2, 2)),
        input_shape=(1, 12, 24, 24),  # channels, slices, height, width
        task=Segmentation(),
        augment=Compose([flip, RandGaussianNoised("image", prob=0.5, std=0.1)]),
    )
