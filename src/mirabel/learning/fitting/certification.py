"""Store with a model what its backbone's certification found, so that no node repeats it."""

from mirabel.learning.model.backbone import CERTIFICATE, CertifiableBackbone, Weights
from mirabel.learning.model.model import Model


def certify_model(model: Model, weights: Weights) -> tuple[Weights, str]:
    """Return `weights` with a new certificate, and a note that is empty if there is none."""
    if not isinstance(model.backbone, CertifiableBackbone):
        return weights, ""
    content, note = model.backbone.certify(model.fold_weights(weights))
    return {**weights, CERTIFICATE: content}, note
