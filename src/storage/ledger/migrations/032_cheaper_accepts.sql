DROP FUNCTION IF EXISTS record_progress;
DROP FUNCTION IF EXISTS count_paid_pages;
DROP FUNCTION IF EXISTS is_recently_paid;
