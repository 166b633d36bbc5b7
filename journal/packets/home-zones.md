# Address pools and home zones
