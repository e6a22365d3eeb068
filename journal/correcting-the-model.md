# Correcting the model

Each bus corrects its own model between sessions, from its sensors and its neighbours'. [The manual](../docs/operate/measurements.md) says what it does.
