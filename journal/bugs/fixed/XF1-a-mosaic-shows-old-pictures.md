# XF1. A mosaic shows old pictures with no word

Status: fixed

Found by the outside test of field reports (a model). It shares its cause, fix, cost and test with [XL2](XL2-source-is-silently-late-before-a-mixer.md).
