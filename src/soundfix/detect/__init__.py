"""What runs on an array: it turns the microphones' audio into reports. The service never imports it."""
