"""The parts of scripts/compare-transports."""
