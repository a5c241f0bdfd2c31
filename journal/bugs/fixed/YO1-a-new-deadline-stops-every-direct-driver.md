# YO1. A new deadline stops every direct driver, and the dry run does not say so

Status: fixed

Found by the outside test of the operator's tools (a model). It shares its cause, fix, cost and test with [XU1](XU1-an-edit-of-a-camera-ends-every-drive.md).
