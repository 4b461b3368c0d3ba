"""A Hugging Face image model, fine-tuned whole or with LoRA. See docs/how-to/huggingface.md."""

from pathlib import Path

from peft import LoraConfig, inject_adapter_in_model
from transformers import AutoModelForImageClassification, logging

from splitledger import Setting, SplitNetwork

# The function is called many times, and each call would report that the classifier is new.
logging.set_verbosity_error()
logging.disable_progress_bar()


def build(setting: Setting, side: int = 224, lora_rank: int = 0) -> SplitNetwork:
    model = AutoModelForImageClassification.from_pretrained(
        Path(__file__).parent / "pretrained",
        num_labels=setting.findings,
        ignore_mismatched_sizes=True,  # replaces a classifier that was made for other labels
        local_files_only=True,
    )
    if lora_rank:  # which freezes all but the adapters and the classifier
        adapters = LoraConfig(r=lora_rank, target_modules="all-linear")
        inject_adapter_in_model(adapters, model.base_model)
    return SplitNetwork(model=model, input_shape=(3, side, side))
