#!/usr/bin/env bash
# Scales against FedAvg-Adam at equal CPU time, on the drifts that neither was tuned on.
#
#   compare.sh PHOTOGRAPHS WEIGHTS_DIRECTORY > results.jsonl
#
# WEIGHTS_DIRECTORY has, for each NAME below, timm's checkpoint NAME.safetensors and NAME-v1.safetensors:
#   examples/resnet18/fine_tune.py FRAMES NAME-v1.safetensors --learning-rate RATE \
#     --epochs 1 --no-augmentation \
#     --module architectures:load_NAME --model architectures:create_NAME
# with 100,000 frames and a RATE of 0.002, or 0.001 for convnext and 0.0004 for vit.
# For ResNet-18, give recovery.py resnet18:create_backbone and a rate of 0.0003.
# It needs `pip install timm`, and takes about 2 core-hours.
set -euo pipefail
directory=$(dirname "$0")
export OMP_NUM_THREADS=1 PYTHONPATH=$directory PRETRAINED_DIRECTORY=$2

# Adam's best learning rate for each file, on night and rain.
while read -r file rate; do
  adam=fedavg-adam,training.learning_rate=$rate,aggregation.server_learning_rate
  for drift in snow infrared interference; do
    python "$directory/recovery.py" "$1" "architectures:create_${file%-v1}" "$2/$file.safetensors" \
      "$drift" dpp "$adam=1" "$adam=1.5" --cpu-share 0.07 --seed 2
  done
done <<END
mobilenet-v1 0.0003
mobilenet 0.0003
vit-v1 0.00005
vit 0.0001
convnext-v1 0.0003
convnext 0.0001
efficientnet-v1 0.0006
efficientnet 0.001
END
